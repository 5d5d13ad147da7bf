//! Separates the rounding errors of floating-point arithmetic from differences between runs.

/// Two figures that differ by at most this share of the larger one are equal. A sum over 50,000 slots can be wrong by 5e-12.
const MAX_RELATIVE_ERROR: f64 = 1e-10;

/// Returns whether only a rounding error separates `left` and `right`. Whole numbers have none.
pub(crate) fn are_equal_figures(left: f64, right: f64) -> bool {
    (left - right).abs() <= (MAX_RELATIVE_ERROR * left.abs().max(right.abs())).min(0.5)
}

/// Removes the decimals of `value` that are rounding errors in a figure of the size `magnitude`.
pub(crate) fn round_figure(value: f64, magnitude: f64) -> f64 {
    let decimal_count = -(MAX_RELATIVE_ERROR * magnitude.abs()).log10().floor();
    // Adding zero turns -0 into 0.
    format!("{value:.*}", decimal_count.clamp(0.0, 30.0) as usize).parse().unwrap_or(value) + 0.0
}

/// Returns `value` minus `baseline`, without the rounding errors of both.
pub(crate) fn subtract_figures(value: f64, baseline: f64) -> f64 {
    match are_equal_figures(value, baseline) {
        true => 0.0,
        false => round_figure(value - baseline, value.abs().max(baseline.abs())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn difference_has_no_rounding_error() {
        for (value, baseline, expected) in [
            (75_000.000_000_000_04, 74_999.999_999_999_9, 0.0),
            (50.3, 50.1, 0.2),
            (75_000.001, 74_999.999_999_999_9, 0.001),
            (3e-9, 1e-9, 2e-9),
            (2.5e12 + 1.0, 2.5e12, 1.0),
            (0.0, 0.0, 0.0),
            (f64::INFINITY, 1.0, f64::INFINITY),
        ] {
            assert_eq!(subtract_figures(value, baseline), expected, "{value} - {baseline}");
        }
        assert!(subtract_figures(f64::INFINITY, f64::INFINITY).is_nan());
    }
}
