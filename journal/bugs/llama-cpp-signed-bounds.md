# Reversed bounds with a sign or a suffix passed the grammar check

**Found by** a tester of the check for reversed bounds.

**Symptom.** The pattern `a{+5,2}` blocked llama.cpp until its memory was exhausted.

**Cause.** The check looked only at plain numbers, but the server's `std::stoi` also accepts a sign and trailing characters.

**Fix.** A repetition whose bounds are not plain numbers is refused.

**Test.** `test_bounds_that_are_not_plain_numbers_are_refused`.
