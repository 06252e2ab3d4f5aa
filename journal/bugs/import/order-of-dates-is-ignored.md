# `--dates ymd` was ignored for a month in letters

**How it showed.** `26-Mar-01` became 26 March 2001.

**Found by.** An independent check, on the real programs.

**Cause.** That shape had one pattern.

**Fix.** It follows the order that is given. At first a header's layout counted too, and an independent check found that this turned round the dates which a spreadsheet had rewritten.

**Test.** `test_the_order_of_dates_holds_for_a_month_in_letters`.

**Cost.** None.
