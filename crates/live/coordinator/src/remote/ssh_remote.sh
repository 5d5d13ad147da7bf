# Runs on a host's machine. Its lines are joined with spaces, so each command ends with a semicolon.
# A csh must be able to pass it on as one quoted word, so its commands have no apostrophe, backslash or exclamation mark.
# Usage: DIRECTORY NAME install CHECKSUM   stores standard input as the program NAME, unless an intact copy exists
#        DIRECTORY NAME start ARGUMENTS... runs that program
#        DIRECTORY NAME start-once ARGUMENTS... removes that program and runs it
directory=$1 name=$2 operation=$3; shift 3;
report_error() { echo "error on $(uname -n): $1" >&2; exit 2; };
(umask 022 && mkdir -p -- "$directory") || exit 2;
# The descriptor names the verified directory, also if the owner of a parent directory replaces it.
exec 9<"$directory";
program=/proc/self/fd/9/$name user=$(id -u);
test -n "$(find /proc/self/fd/9/. -prune "(" -user "$user" -o -user 0 ")" "(" -perm -1000 -o -not -perm /022 ")")" ||
  report_error "other users can replace the files in $directory; use chmod go-w, or pass another --host-directory";
is_private() { test -n "$(find "$program" -prune -type f -user "$user" -not -perm /022 2>/dev/null)"; };
if test "$operation" = start || test "$operation" = start-once || test -e "$program" || test -L "$program"; then
  is_private || report_error "$directory/$name is not a file that only this user can write; remove it, or pass another --host-directory";
fi;
if test "$operation" = start; then exec "$program" "$@"; fi;
if test "$operation" = start-once; then exec 8<"$program" && rm -f -- "$program" && exec /proc/self/fd/8 "$@"; exit 2; fi;
checksum=$1;
is_intact() { test -x "$1" && test "$(cksum <"$1")" = "$checksum"; };
if is_intact "$program"; then exit 0; fi;
copy=$(mktemp -- "$program.XXXXXX") || exit 2;
remove_copy() { rm -f -- "$copy"; };
trap remove_copy EXIT;
cat >"$copy" && chmod 755 -- "$copy" && sync -- "$copy" && is_intact "$copy" ||
  report_error "the copy of the program in $directory is incomplete";
# Machines may share the directory, and one of them may already run its copy.
is_intact "$program" || mv -fT -- "$copy" "$program";
