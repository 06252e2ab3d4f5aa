"""The sandbox that these tests query."""

from meshjoin.query.sandbox.session import Sandbox
from tests.support.catchments import BASIN

SANDBOX = Sandbox(BASIN)
