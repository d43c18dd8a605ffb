# The command line ignored a proxy variable with white space

**Found by** an independent model's check of the clients.

**Symptom.** With a carriage return or a space after the value of `HTTPS_PROXY`, commands connected directly, without a message.

**Cause.** The HTTP library drops a value that it cannot parse.

**Fix.** The client reads and trims `HTTPS_PROXY` and `https_proxy` itself, and fails if the first that is not empty is no URL.

**Test.** `proxy_variable_applies_despite_white_space`.
