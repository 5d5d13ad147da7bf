# Leads that nobody has traced

None is open. Each lead from the work on 0.5.0 has its own file.

