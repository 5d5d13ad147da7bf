# Leads that nobody has traced

Independent tests by models saw these once, or read them from the code, during the work on 0.5.0. None has a test yet.

- While the chain is halted, the audit of a lost payload may [take the disks of a host that has returned for unread](bug-restore-returned-host-excuses-lost-state.md), and report missing data instead of the violation.
