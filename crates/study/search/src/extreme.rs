//! Finds the point with the highest or the lowest mean of a metric. It is a heuristic, and can miss a narrow peak.

use crate::{Direction, Evaluator, Phase, Trials, trial::Point};
use anyhow::{Context, Result, bail};
use slotsim_sweep::{Estimate, Metric, Sample};
use slotsim_types::{derive_index, derive_random};
use std::{collections::BTreeSet, ops::Range};

/// Each generation draws points near the best ones, within half the distance of the one before.
const GENERATION_COUNT: usize = 3;
const PARENT_COUNT: usize = 4;
/// The best points of the generations are compared on this many further seeds each.
const FINALIST_COUNT: usize = 8;
const FINALIST_SEED_COUNT: u64 = 4;
/// A generation draws at most this many times its size, because a draw may repeat a point or be invalid.
const DRAWS_PER_POINT: usize = 20;

pub struct ExtremePlan<'a> {
    pub metric: &'static Metric,
    pub direction: Direction,
    /// For each varied key.
    pub value_counts: Vec<usize>,
    pub is_valid: &'a dyn Fn(&[usize]) -> bool,
    pub describe_point: &'a dyn Fn(&[usize]) -> String,
    pub slot_count: u64,
    pub candidate_count: usize,
    /// The runs of the reported estimate.
    pub seed_count: u64,
    /// Decides which points are drawn.
    pub seed: u64,
}

#[derive(Debug)]
pub struct Extreme {
    pub point: Point,
    /// From seeds that had no part in the choice of `point`.
    pub estimate: Estimate,
    pub candidate_count: usize,
    /// The best first, with the means that ranked them.
    pub finalists: Vec<(Point, f64)>,
}

pub fn find_extreme(evaluator: &mut impl Evaluator, plan: &ExtremePlan) -> Result<Extreme> {
    let (mut drawn_points, mut ranking, mut candidate_count) = (BTreeSet::new(), Vec::new(), 0);
    let point_count = plan.value_counts.iter().fold(1, |product: usize, &count| product.saturating_mul(count));
    for generation in 0..=GENERATION_COUNT {
        let size = match generation {
            0 if point_count <= plan.candidate_count => point_count,
            0 => plan.candidate_count.div_ceil(2),
            _ => (plan.candidate_count - candidate_count) / (GENERATION_COUNT + 1 - generation),
        };
        let draws: Vec<Point> = match generation {
            0 if size == point_count => (0..size).map(|index| plan.get_grid_point(index)).collect(),
            _ if ranking.is_empty() => plan.draw_latin_hypercube(generation, size),
            _ => (0..size * DRAWS_PER_POINT).map(|index| plan.draw_neighbor(&ranking, generation, index)).collect(),
        };
        let is_usable = |point: &Point| drawn_points.insert(point.clone()) && (plan.is_valid)(point);
        let points: Vec<Point> = draws.into_iter().filter(is_usable).take(size).collect();
        candidate_count += points.len();
        plan.rank_points(evaluator, points, 0..1, &mut ranking)?;
    }
    plan.check_best_mean(&ranking)?;
    let points = ranking.into_iter().take(FINALIST_COUNT).map(|(point, _)| point).collect();
    let (mut finalists, first_offset) = (Vec::new(), 1 + FINALIST_SEED_COUNT);
    plan.rank_points(evaluator, points, 1..first_offset, &mut finalists)?;
    let describe_absence = || format!("no valid combination of values gives the metric {} a value", plan.metric.name);
    let point = finalists.first().with_context(describe_absence)?.0.clone();
    plan.check_best_mean(&finalists)?;
    finalists.retain(|(_, mean)| mean.is_finite());
    let samples = evaluator.run_trials(Trials {
        phase: Phase::Confirmation,
        points: vec![point.clone()],
        slot_count: plan.slot_count,
        seed_offsets: first_offset..first_offset + plan.seed_count,
    })?;
    let estimate = plan.metric.estimate_mean(&samples[0]).with_context(|| plan.describe_unknown_mean(&point))?;
    Ok(Extreme { point, estimate, candidate_count, finalists })
}

impl ExtremePlan<'_> {
    /// Fails if the first point of `ranking` has an unknown mean, because no other point is then known to be the extreme.
    fn check_best_mean(&self, ranking: &[(Point, f64)]) -> Result<()> {
        match ranking.first() {
            Some((point, mean)) if mean.is_infinite() => bail!(self.describe_unknown_mean(point)),
            _ => Ok(()),
        }
    }

    fn describe_unknown_mean(&self, point: &[usize]) -> String {
        format!(
            "the mean of {} is unknown at the best combination, {}, because the percentile of a run is above every \
             arrival that it measured; {} has the runs",
            self.metric.name,
            (self.describe_point)(point),
            crate::evaluator::TRIALS_FILE
        )
    }

    /// Runs `points`, and inserts each with its mean into `ranking`, which has the best first. An unknown mean is infinite.
    fn rank_points(
        &self,
        evaluator: &mut impl Evaluator,
        points: Vec<Point>,
        seed_offsets: Range<u64>,
        ranking: &mut Vec<(Point, f64)>,
    ) -> Result<()> {
        if points.is_empty() {
            return Ok(());
        }
        let trials =
            Trials { phase: Phase::Exploration, points: points.clone(), slot_count: self.slot_count, seed_offsets };
        let add_mean = |(point, samples): (Point, Vec<Sample>)| {
            let is_unknown = samples.iter().any(|sample| sample.get_value() == f64::INFINITY);
            Some((point, if is_unknown { f64::INFINITY } else { self.metric.estimate_mean(&samples)?.mean }))
        };
        ranking.extend(points.into_iter().zip(evaluator.run_trials(trials)?).filter_map(add_mean));
        ranking.sort_by(|(_, left), (_, right)| match self.direction {
            Direction::Minimize => left.total_cmp(right),
            Direction::Maximize => right.total_cmp(left),
        });
        Ok(())
    }

    fn get_grid_point(&self, mut index: usize) -> Point {
        let take_digit = |&value_count: &usize| {
            let digit = index % value_count;
            index /= value_count;
            digit
        };
        self.value_counts.iter().map(take_digit).collect()
    }

    /// Returns points whose values cover the range of each key evenly, both ends included.
    fn draw_latin_hypercube(&self, generation: usize, size: usize) -> Vec<Point> {
        let mut points = vec![Point::new(); size];
        for (axis, &value_count) in self.value_counts.iter().enumerate() {
            let mut order: Vec<usize> = (0..size).collect();
            order.sort_by_key(|&rank| {
                derive_random(self.seed, "search-order", &[generation, axis, rank].map(|part| part as u64))
            });
            for (point, rank) in points.iter_mut().zip(order) {
                point.push((rank * value_count / (size - 1).max(1)).min(value_count - 1));
            }
        }
        points
    }

    fn draw_neighbor(&self, ranking: &[(Point, f64)], generation: usize, draw_index: usize) -> Point {
        // Points that tie with the best are all parents, so that a flat metric is explored everywhere.
        let tie_count = ranking.iter().take_while(|(_, mean)| *mean == ranking[0].1).count();
        let (parent, _) = &ranking[draw_index % tie_count.max(PARENT_COUNT).min(ranking.len())];
        let draw_value = |(axis, &value_count): (usize, &usize)| {
            let radius = (value_count >> (generation + 2)).max(1);
            let indices = parent[axis].saturating_sub(radius)..(parent[axis] + radius + 1).min(value_count);
            let counters = [generation, draw_index, axis].map(|part| part as u64);
            indices.start + derive_index(self.seed, "search-neighbor", &counters, indices.len())
        };
        self.value_counts.iter().enumerate().map(draw_value).collect()
    }
}
