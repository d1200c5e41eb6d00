# A space after the PIN in its file cost one of the token's tries

**Found by** an independent check of 0.4.0, by a model.

**How it showed.** The token called the PIN wrong. A few such tries lock a token.

**Cause.** `readPIN` took off only the line's end.

**Fix.** A file whose PIN begins or ends with white space is refused with that cause, and nothing is tried. Trimming was the other choice. But a PIN may really end in a space,
and a service that works today would then use up its tries. Such a PIN goes in the environment variable, which is taken as it is.

**Test.** `TestAPINFileThatEndsInASpace` fails on the old code.

**Cost.** A PIN that really has white space at an end can no longer come from a file.
