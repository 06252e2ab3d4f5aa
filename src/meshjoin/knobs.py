import json, os
K: dict[str, float] = dict(on=1, slot=3, wake=1, thorough=1, lead=5500, stay=240, fails=4, quiet=4000, gate=1, copies=0, margin=3000, few=30, mend=60, flood=2.2, flight=2, back=15000) | json.loads(os.environ.get("K", "{}"))
