//! The part of a sweep that one process runs.

use anyhow::{Context, Result, ensure};
use std::{fmt, str::FromStr};

/// Every `count`-th run, starting with run `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Share {
    index: usize,
    count: usize,
}

impl Share {
    pub const ALL: Share = Share { index: 0, count: 1 };

    pub(crate) fn new(index: usize, count: usize) -> Result<Share> {
        ensure!(index < count, "index {index} is not below count {count}; indices start at 0");
        Ok(Share { index, count })
    }

    pub fn get_count(self) -> usize {
        self.count
    }

    pub fn select_items<T>(self, items: Vec<T>) -> Vec<T> {
        items.into_iter().skip(self.index).step_by(self.count).collect()
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Share> {
        let numbers = text.split_once('/').and_then(|(index, count)| index.parse().ok().zip(count.parse().ok()));
        let (index, count) = numbers.context("expected INDEX/COUNT, such as 0/4")?;
        Share::new(index, count)
    }
}

impl fmt::Display for Share {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{}/{}", self.index, self.count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shares_partition_the_items() {
        let items = ["0/3", "1/3", "2/3"].map(|text| text.parse::<Share>().unwrap().select_items((0..5).collect()));
        assert_eq!(items, [vec![0, 3], vec![1, 4], vec![2]]);
        assert!(["3/3", "0/0", "1", "-1/2"].iter().all(|text| text.parse::<Share>().is_err()));
    }
}
