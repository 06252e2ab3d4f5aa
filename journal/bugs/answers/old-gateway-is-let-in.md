# An upgraded base took in the old release's gateway, and its nodes

**How it showed.** Behind a gateway of `a52fd728`, a gauge whose sensor had stopped passed for dry in a complete window.

**Found by.** An independent check of the operator's tools.

**Cause.** The version of the mesh's packets had risen, which only a gateway checks. That of the gateway's own protocol had not.

**Fix.** It is now 4.

**Test.** `tests/gateway/test_messages.py::test_the_version_rises_with_that_of_the_meshs_packets`

**Cost.** An upgraded base hears nothing of the mesh until its gateways are upgraded.
