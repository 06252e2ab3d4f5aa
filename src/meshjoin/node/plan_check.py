"""Refuses a query plan that is well formed on the wire, but could not run."""

from meshjoin.deployment import MAX_NODE_ID
from meshjoin.query.code import row_lengths
from meshjoin.wire import plan as records
from meshjoin.wire.model import Shape
from meshjoin.wire.plan import BOTH_SIDES, Mode

LONGEST_ROUND_MS = 86_400_000

FOLDS = 3


def check_plan(plan: records.QueryPlan, shapes: tuple[Shape, ...]) -> None:
    """A plan stays in the flash, so one that could crash a node would do so again at every boot."""
    (round_ms, numbers, peaks, *_), (nodes, more_tables, more_sources, _) = plan.selection, plan.directory
    sound = [0 < round_ms <= LONGEST_ROUND_MS, len(nodes) + len(more_tables) == len(shapes)]
    sound += [min(table) > 0 for table in more_tables]
    sound += [0 <= node <= MAX_NODE_ID and 0 <= table < len(shapes) for node, table in more_sources]
    sound += [round_ms % p.pane_ms == 0 and (shapes[p.table].columns == 1 or not p.sign) for p in peaks]
    for fragment in (plan.fragments[number] for number in numbers):
        columns, window_ms = [shapes[table].columns for table in fragment.tables], fragment.window_ms
        sound.append(len(columns) in (1, 2) and all(fold < FOLDS for fold, _ in fragment.terms))
        uses = [(fragment.static, 0, 0), *((own, n, n) for own, n in zip(fragment.own, columns, strict=True))]
        if fragment.advance_ms:
            sound += [fragment.mode >= Mode.FLAGS, list(map(len, fragment.uses)) == columns]
            sound.append(fragment.slice_ms < window_ms)
            sound.append(fragment.side <= (BOTH_SIDES if fragment.mode == Mode.FLAGS else 1))
        elif fragment.mode >= Mode.MATCHES:
            sound.append(round_ms % window_ms == 0 or len(columns) == 2 or window_ms > round_ms)
            sound += [window_ms % peak.pane_ms == 0 for peak in peaks if peak.table in fragment.tables]
            sound.append(fragment.side != BOTH_SIDES)
        if fragment.mode >= Mode.MATCHES:
            uses += [(code, columns[0], columns[-1]) for _, code in ((0, fragment.joint), *fragment.terms)]
        for number, left, right in uses:
            (statics, program) = plan.codes[number]
            needs = row_lengths(program)
            sound.append(max(needs[0] - left, needs[1] - right) <= 1 + len(statics))
    if not all(sound):
        raise ValueError("the plan could not run")
