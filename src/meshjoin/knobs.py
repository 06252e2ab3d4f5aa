import json, os
K: dict[str, float] = dict(on=1, slot=3, wake=1, thorough=1, lead=4000, stay=180, fails=4, quiet=4000, gate=1, copies=0, margin=3000, few=12, mend=60, flood=1.5) | json.loads(os.environ.get("K", "{}"))
