#!/usr/bin/env bash
# Prints an SVG of latency against load, from the REPORTS of some runs of peak.sh for each of two builds.
# It needs jq and gnuplot.
#
#   scripts/plot.sh OLD_NAME OLD_REPORTS NEW_NAME NEW_REPORTS >docs/latency.svg
set -euo pipefail

# A blank line comes before each run. What was refused, or is off the scale, is drawn at its top.
points() {
	jq -rs 'foreach (.[] | select(has("started_at"))) as $r ([{offered_per_s: 0}]; [last, $r];
		(if first.offered_per_s > $r.offered_per_s then "\n" else "" end) +
		"\($r.offered_per_s / 1000) \([$r.ack_p99_ms / 1000, 5] | min) \([$r.read_p99_ms, 1000] | min)")' "$1"
}

gnuplot <<END
\$old << EOD
$(points "$2")
EOD
\$new << EOD
$(points "$4")
EOD
set terminal svg size 840,320 font "sans-serif,13" background "white" noenhanced
set multiplot layout 1,2
set xlabel "Writes offered, thousands a second"
set style data linespoints
set style line 1 linecolor "#888888" pointtype 6 pointsize 0.5
set style line 2 linecolor "#0b62c4" pointtype 7 pointsize 0.5
set style line 3 linecolor "#c42b0b" dashtype 2
set title "Acknowledgement p99, s"
set key bottom right
set yrange [0:5]
plot \$old using 1:2 linestyle 1 title "$1", \$new using 1:2 linestyle 2 title "$3", 3 linestyle 3 title "Limit"
set title "Read p99, ms"
unset key
set logscale y
set yrange [1:1000]
plot \$old using 1:3 linestyle 1, \$new using 1:3 linestyle 2, 25 linestyle 3
END
