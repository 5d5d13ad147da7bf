//! Recognizes the labels that name a statistic and nothing else, such as `Max`, `Std. Dev.` or `95th percentile`.

use super::table::starts_with_digit;

/// In lowercase, separated by spaces. The later lines have the usual words of other languages.
const STATISTIC_NAMES: &str = "min minimum max maximum count sum total subtotal average avg mean median geomean \
    sd std stdev stdevp stddev stddevp deviation stderr var variance iqr percentile pctl quantile quartile qu q1 q2 q3 \
    summe gesamt gesamtergebnis mittelwert durchschnitt anzahl standardabweichung somme moyenne médiane écart \
    suma soma somma totale totaal promedio media média mediana gemiddelde máximo mínimo máx mín massimo minimo \
    итого всего сумма среднее медиана максимум минимум 合计 总计 合計 総計 平均 平均值 最大 最小 最大值 最小值 최대 최소 합계 평균";

/// The words that may accompany a statistic's name.
const QUALIFIERS: &str =
    "standard dev type grand overall of all lower upper value time ms s p rtt latency ping row rows column blocks";

/// The percentiles below 90 that summaries usually have. Others are more often names, such as `P1` or the GPU `P40`.
const LOW_PERCENTILES: [&str; 6] = ["5", "10", "25", "50", "75", "80"];

pub(super) fn is_statistic_name(label: &str) -> bool {
    let label = label.to_lowercase();
    let iter_words = || label.split(|character: char| !character.is_alphanumeric()).filter(|word| !word.is_empty());
    let has_word = |words: &str, word: &str| words.split(' ').any(|known| known == word);
    let is_percentile = |number: &str| {
        number.bytes().all(|byte| byte.is_ascii_digit())
            && (LOW_PERCENTILES.contains(&number) || (number.len() >= 2 && number.starts_with('9')))
    };
    let is_name = |word: &str| match starts_with_digit(word) {
        true => label.ends_with('%') && is_percentile(word),
        false => word.strip_prefix('p').is_some_and(is_percentile) || has_word(STATISTIC_NAMES, word),
    };
    // A leading number is a rank in `95th percentile` and `1st Qu.`, but a row number in `1 Max`.
    let is_rank = |word: &str| {
        starts_with_digit(word)
            && (!label.starts_with(word) || ["%", "perc", "pctl", "qu"].iter().any(|suffix| label.contains(suffix)))
    };
    iter_words().all(|word| is_rank(word) || is_name(word) || has_word(QUALIFIERS, word)) && iter_words().any(is_name)
}

/// Returns what the labels of a series have in common, such as `P4` and `P5`, or `43.2%` and `95%`.
pub(super) fn strip_numbers(label: &str) -> String {
    label.replace(|character| matches!(character, '0'..='9' | '.' | ','), "")
}
