"""The emulator as a gateway: the only way in which a base reaches the emulated mesh."""
