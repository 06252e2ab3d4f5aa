"""Draws totals over a lookup table in which some stations have several rows."""

from random import Random

PAIRS = "rain r JOIN soil s ON ST_DWithin(r.pos, s.pos, 5)"
OWN, ANY_OWN = (f"{join} crews c ON c.zone = r.zone" for join in ("JOIN", "LEFT JOIN"))
BODIES = [
    f"rain r {OWN}",
    f"rain r {ANY_OWN}",
    "rain r JOIN crews c ON c.zone <= r.zone",
    f"rain r {OWN} JOIN crews d ON d.zone = c.zone",
    "rain r, crews c",
    f"{PAIRS} {OWN}",
    f"{PAIRS} JOIN crews c ON c.zone = s.zone",
    f"{PAIRS} {ANY_OWN} JOIN crews d ON d.zone = s.zone",
]
CONDITIONS = [
    "true",
    "mm > 0",
    "mm >= c.size",
    "mm <> c.size",
    "(mm = c.size OR mm < 0)",
    "mm NOT BETWEEN c.size - 1 AND c.size",
    "(c.crew = 'A' OR mm > r.bank)",
]
JOINT = ["temp > mm * c.size", "temp <= 5 * c.size"]
VALUES = ["mm", "mm * c.size", "abs(mm - c.size) * r.bank", "c.size", "mm * (c.size * 0.5)"]
KEYS = ["r.node", "r.name", "c.crew", "r.node, c.size", "r.kind"]


def drawn(random: Random) -> str:
    body, keys = random.choice(BODIES), random.choice(KEYS)
    joint = JOINT * ("soil" in body) + ["mm * d.size < c.size + 1"] * ("crews d" in body)
    folds = random.sample(["sum", "min", "max", "count", "avg"], k=2)
    items = [f"{fold}({random.choice(VALUES)})" for fold in folds] + ["count(*)"]
    items = random.sample(items, random.randint("c." in keys, 3))
    where = " AND ".join(random.choices(CONDITIONS + joint, k=2))
    keys = keys.replace("r.node, ", "s.node, ") if "c.zone = s.zone" in body else keys
    return f"SELECT {', '.join([keys, *items])} FROM {body} WHERE {where} GROUP BY {keys}"
