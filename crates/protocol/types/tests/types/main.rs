mod coding;
mod shard_range;
