//! Safe wrappers of blst's field operations.

use blst::{blst_fp, blst_fp2, blst_fp12};

/// Defines the safe function `$name` for blst's binary operation `$function` on `$element`.
macro_rules! define_operation {
    ($name:ident, $function:ident, $element:ty) => {
        #[inline(always)]
        pub fn $name(left: &$element, right: &$element) -> $element {
            let mut result = std::mem::MaybeUninit::uninit();
            // SAFETY: the inputs are references, and blst writes the whole result.
            unsafe {
                blst::$function(result.as_mut_ptr(), left, right);
                result.assume_init()
            }
        }
    };
}

define_operation!(multiply_fp, blst_fp_mul, blst_fp);
define_operation!(add_fp, blst_fp_add, blst_fp);
define_operation!(subtract_fp, blst_fp_sub, blst_fp);
define_operation!(multiply_fp2, blst_fp2_mul, blst_fp2);
define_operation!(add_fp2, blst_fp2_add, blst_fp2);
define_operation!(subtract_fp2, blst_fp2_sub, blst_fp2);

/// Returns zero for zero.
pub fn invert_element(element: &blst_fp12) -> blst_fp12 {
    let mut inverse = blst_fp12::default();
    // SAFETY: every pointer comes from a reference.
    unsafe { blst::blst_fp12_inverse(&mut inverse, element) };
    inverse
}

/// Raises `element` to the power p^`COUNT`.
pub fn apply_frobenius<const COUNT: usize>(element: &blst_fp12) -> blst_fp12 {
    const { assert!(COUNT >= 1 && COUNT <= 3, "blst has Frobenius constants for 1 to 3") };
    let mut power = blst_fp12::default();
    // SAFETY: every pointer comes from a reference, and `COUNT` is within blst's table of constants.
    unsafe { blst::blst_fp12_frobenius_map(&mut power, element, COUNT) };
    power
}
