"""The limits of a column of the usual width."""

from meshjoin.deployment import NARROW_BITS, limits_of

VALUE_MIN, VALUE_MAX = limits_of(NARROW_BITS)


def everything(columns):
    return ((VALUE_MIN, VALUE_MAX),) * columns
