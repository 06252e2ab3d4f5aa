"""The rules that prove which readings can stay at home. `driver` lists them. Each says when it is safe."""
