"""A simulated base that hands over to a successor."""


def fail_over(mesh, at_s, left=None, gap_s=6):
    """Beliefs are left every three seconds, and whenever the plan changes."""
    if left is None:
        beliefs = mesh.run_to(at_s - 3).base.beliefs
        left, plan = beliefs.dump(1000 * (at_s - 3)), beliefs.plan
        left = left if mesh.run_to(at_s).base.beliefs.plan == plan else beliefs.dump(1000 * at_s)
    mesh.run_to(at_s).base.kill_base()
    mesh.run_to(at_s + gap_s).base.start_base(int(1000 * (at_s + gap_s)), left)
    return mesh.base.is_warm
