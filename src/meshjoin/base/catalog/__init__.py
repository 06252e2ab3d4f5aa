"""The queries that have been submitted, the windows that each owes, and what an operator may do to them.

Nothing here knows of the mesh or its plan. What a query would cost comes in as a callable.
"""

from meshjoin.base.catalog.admission import Admit, Decision, Objection, decide
from meshjoin.base.catalog.budget import base_objections
from meshjoin.base.catalog.edits import CatalogEdits, NoSuchQuery, Superseded, decision_on
from meshjoin.base.catalog.entry import Entry
from meshjoin.base.catalog.orders import Orders
from meshjoin.base.catalog.queries import INSTALL_MS, Catalog

__all__ = [
    "INSTALL_MS",
    "Admit",
    "Catalog",
    "CatalogEdits",
    "Decision",
    "Entry",
    "NoSuchQuery",
    "Objection",
    "Orders",
    "Superseded",
    "base_objections",
    "decide",
    "decision_on",
]
