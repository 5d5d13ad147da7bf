# A sweep over the slot length also sped up the network and the nodes

**Found by.** A model that worked as a researcher would. At 5 s it got 24% no-ops, against 41.5% on an unchanged network.

**Cause.** Every default followed the slot, which is right for a scaled copy of a 12 s run and wrong for a study of shorter slots. No output said so.

**Fix.** `timing.speedup` separates the two, every result shows it, and a sweep or search over the slot length must set it. Neither value can be the default there,
because users of both kinds would silently get the other's experiment.

**Ratios.** The built-in scenarios and every stored `scenario.toml` write the proving cost as `"1.72s/12s"`. If that followed the slot at speedup 1, provers would
still get faster in shorter slots, which is the same bug. A deadline such as `"9s/12s"` must follow the slot, or it would fall outside a 5 s one. So a ratio follows the
speedup in the three keys that hardware decides, and the slot elsewhere. Under `auto` the two are equal, so no stored scenario changes.
