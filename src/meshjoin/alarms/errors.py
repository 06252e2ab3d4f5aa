"""Why an order about alarms was not carried out. In either case nothing has changed."""


class Refusal(Exception):
    pass


class NotFound(Exception):
    pass
