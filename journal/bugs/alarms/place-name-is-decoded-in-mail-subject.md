# Mail programs decoded a place's name in the subject

**How it showed.** A name in the form of RFC 2047's encoded word showed as other words.

**Found by.** An independent check, on real processes.

**Cause.** Apprise encodes only a subject that is not ASCII.

**Fix.** Such a name is put in curly quotes, so the subject is encoded and the name comes out as it is. The subject also leads with the worst news, even of a flood that is over.

**Test.** `tests/serve/test_callouts.py`: `test_a_digest_begins_with_the_worst_news_though_that_is_over_and_no_name_is_decoded`.

**Cost.** None.

**Tried and failed.** An invisible joiner inside `=?`. It changed the name, and is not printable.
