//! Maps the task of a Slurm job array to a share.

use crate::Share;
use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// The task ids of an array that covers a sweep, one for each share.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ArrayLayout {
    first_id: usize,
    step: usize,
    task_count: usize,
}

impl ArrayLayout {
    fn find_share(&self, id: usize) -> Option<Share> {
        let offset = id.checked_sub(self.first_id).filter(|offset| offset.checked_rem(self.step) == Some(0))?;
        Share::new(offset / self.step, self.task_count).ok()
    }

    /// Returns the ids of the tasks whose shares contain the runs at `run_indices`, in increasing order.
    pub fn list_task_ids(&self, run_indices: impl IntoIterator<Item = usize>) -> Vec<usize> {
        let ids = run_indices.into_iter().map(|index| self.first_id + index % self.task_count * self.step);
        ids.collect::<std::collections::BTreeSet<_>>().into_iter().collect()
    }
}

/// What Slurm tells a task about its array. It does not list the other tasks' ids.
#[derive(Clone, Copy, Debug)]
pub struct ArrayTask {
    id: usize,
    last_id: usize,
    layout: ArrayLayout,
}

impl ArrayTask {
    /// Returns `None` outside a job array. `get_variable` reads the environment.
    pub fn from_environment(get_variable: impl Fn(&str) -> Option<String>) -> Result<Option<ArrayTask>> {
        let parse_variable = |suffix: &str| {
            let name = format!("SLURM_ARRAY_TASK_{suffix}");
            let parse = |text: String| text.parse::<u32>().with_context(|| format!("{name} is `{text}`"));
            get_variable(&name).map(|text| parse(text).map(|number| number as usize)).transpose()
        };
        let (Some(id), Some(task_count)) = (parse_variable("ID")?, parse_variable("COUNT")?) else { return Ok(None) };
        let (first_id, step) = (parse_variable("MIN")?.unwrap_or(0), parse_variable("STEP")?.unwrap_or(1).max(1));
        let last_id = parse_variable("MAX")?.unwrap_or(first_id + step * task_count.saturating_sub(1));
        Ok(Some(ArrayTask { id, last_id, layout: ArrayLayout { first_id, step, task_count } }))
    }

    /// Returns the layout that divides the sweep, and this task's share of it.
    ///
    /// An array within the `recorded` one repeats some of its tasks, which keep their shares. Any other array divides
    /// the sweep anew, which needs evenly spaced ids. Every task of an array makes the same choice.
    pub fn select_share(&self, recorded: Option<ArrayLayout>) -> Result<(ArrayLayout, Share)> {
        let (ArrayTask { id, last_id, .. }, ArrayLayout { first_id, step, task_count }) = (*self, self.layout);
        let contains_array = |recorded: &ArrayLayout| {
            [first_id, last_id].iter().all(|&id| recorded.find_share(id).is_some())
                && task_count <= last_id.saturating_sub(first_id) / recorded.step + 1
        };
        let layout = match recorded.filter(contains_array) {
            Some(recorded) => recorded,
            None => {
                ensure!(
                    first_id + step * task_count.saturating_sub(1) == last_id,
                    "the job array has {task_count} task ids from {first_id} to {last_id}, which are neither in steps of \
                     {step} nor part of an earlier array of this sweep; submit a range such as --array=0-7, or pass --share"
                );
                self.layout
            }
        };
        let share = layout.find_share(id).with_context(|| {
            let ArrayLayout { first_id, step, task_count } = layout;
            format!(
                "SLURM_ARRAY_TASK_ID {id} is not among {task_count} ids from {first_id} in steps of {step}; pass --share"
            )
        })?;
        Ok((layout, share))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the layout that the tasks of the array `ids` select, and their shares.
    fn submit_array(ids: &[usize], step: usize, recorded: Option<ArrayLayout>) -> Result<(ArrayLayout, String)> {
        let (mut layout, mut shares) = (recorded, Vec::new());
        for &id in ids {
            let variables =
                [("ID", id), ("COUNT", ids.len()), ("MIN", ids[0]), ("MAX", ids[ids.len() - 1]), ("STEP", step)];
            let find_value = |name: &str| variables.iter().find(|(suffix, _)| name.ends_with(suffix));
            let task = ArrayTask::from_environment(|name| find_value(name).map(|(_, value)| value.to_string()))?;
            let (selected_layout, share) = task.unwrap().select_share(layout)?;
            layout = Some(selected_layout);
            shares.push(share.to_string());
        }
        Ok((layout.unwrap(), shares.join(" ")))
    }

    #[test]
    fn first_array_covers_the_sweep() {
        assert!(ArrayTask::from_environment(|_| None).unwrap().is_none());
        assert!(ArrayTask::from_environment(|_| Some("x".into())).is_err());
        assert_eq!(submit_array(&[0, 1, 2], 1, None).unwrap().1, "0/3 1/3 2/3");
        assert_eq!(submit_array(&[1, 5, 9], 4, None).unwrap().1, "0/3 1/3 2/3");
        assert!(submit_array(&[3, 4, 9], 1, None).unwrap_err().to_string().contains("pass --share"));
    }

    #[test]
    fn resubmitted_tasks_keep_their_shares() {
        let (layout, _) = submit_array(&[1, 2, 3, 4, 5, 6, 7, 8], 1, None).unwrap();
        for (ids, step, expected) in [
            (&[3, 5][..], 1, "2/8 4/8"),
            (&[3, 5], 2, "2/8 4/8"),
            (&[8], 1, "7/8"),
            (&[1, 2], 1, "0/8 1/8"),
            (&[1, 2, 7], 1, "0/8 1/8 6/8"),
        ] {
            assert_eq!(submit_array(ids, step, Some(layout)).unwrap(), (layout, expected.into()));
        }
        assert_eq!(layout.list_task_ids([12, 2, 10]), [3, 5]);
    }

    #[test]
    fn array_beyond_the_recorded_one_divides_the_sweep_anew() {
        let (layout, _) = submit_array(&[0, 2], 2, None).unwrap();
        assert_eq!(submit_array(&[0, 1, 2], 1, Some(layout)).unwrap().1, "0/3 1/3 2/3");
        assert_eq!(submit_array(&[2, 3], 1, Some(layout)).unwrap().1, "0/2 1/2");
        assert!(submit_array(&[0, 2, 9], 1, Some(layout)).is_err());
    }
}
