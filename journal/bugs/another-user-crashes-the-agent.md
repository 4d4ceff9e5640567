# Another user crashed the agent

**Showed.** Connections to the agent's socket used up the user's threads. The agent panicked, and every node ended with it.

**Cause.** Each caller got a thread before its user was checked, and a failed spawn or `accept` ended the agent.

**Fix.** The agent, the switchboard of lines and the control socket check the user first. No failure to accept or spawn ends the agent.

**Test.** `tests/bugs/cases/another-user-crashes-the-agent`.
