# Now and then a base crashed a second after it started

**Found by** [the check of 8 January](../../checks/2027-01-08-promises.md). The test of a restored deployment failed once, after waiting 240 s, and then passed by itself.
Repeated on a busy machine, it failed once more in 33 runs, and that base had ended with `NameError: name '_workload' is not defined`, raised in the planner's process.
Nothing is lost. Under systemd it is a restart. In `meshjoin run` it would be an entry in `failures.log`, and exit code 1.

**Cause.** The planner's first job is to take the deployment. Nobody reads that job's result, so if it fails, the next job finds no workload.
The pool pickles a job later, on a thread of its own, while the base goes on starting. In all of 280 traced starts, the base filled in the cached `Deployment.index_of` after it had handed the job over.
If that falls in mid-pickle, the object's dictionary changes size, and pickling fails.

That is an inference: none of the 280 hit the moment, and the first error of the real crash is gone. A test that forces this order gives the very same traceback.

| option | verdict |
|---|---|
| pickle on the caller's thread | the explainer's pool is made on another thread than the loop, so the race would remain there |
| fill in the caches before sending | the next cached property would bring it back |
| **`Deployment.__getstate__` gives a copy of its dictionary** | chosen. The copy is atomic. Nothing else that is sent to those pools has a cached property |

**Wrong guesses:** a port that another test had taken, and a scenario that ran out while the base was away.

**Test:** `test_the_base_may_use_the_deployment_while_that_is_being_sent_to_the_planner`, which fails without the fix.
