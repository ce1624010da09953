# Stock Debian packages for riscv64, fetched by apt without root. Sourced after cache.sh.
#
# apt checks every index against Debian's archive keys and every package against its index. The mirror is
# the one that this machine takes its own release from, unless DEBIAN_MIRROR names another.

suite=trixie
keyring=/usr/share/keyrings/debian-archive-keyring.gpg

host_mirror() {
    local release
    release=$(. /etc/os-release; echo "$VERSION_CODENAME")
    apt-get indextargets --no-release-info --format '$(REPO_URI)' \
        "Release: $release" 'Component: main' 'Identifier: Packages' | sed -n 1p
}

# prepare_apt NAME…: sets up an apt that knows only the guest's suite and keeps its state in the current folder.
# It knows x86-64 packages too if a NAME ends in :amd64.
prepare_apt() {
    local mirror=${DEBIAN_MIRROR:-$(host_mirror)}
    [ -n "$mirror" ] || die "apt names no Debian mirror: set DEBIAN_MIRROR"
    local architectures='"riscv64";'
    [[ "$* " != *':amd64 '* ]] || architectures+=' "amd64";'
    mkdir -p lists/partial archives/partial empty
    touch status
    echo "deb [signed-by=$keyring] $mirror $suite main" >sources.list
    cat >apt.conf <<END
#clear APT::Update::Post-Invoke;
#clear APT::Update::Post-Invoke-Success;
#clear APT::Architectures;
APT { Architecture "riscv64"; Architectures { $architectures }; Default-Release ""; };
APT { Install-Recommends "false"; Sandbox::User "$(id -un)"; };
Acquire { Languages "none"; Retries "3"; GzipIndexes "false"; };
Debug::NoLocking "true";
Dir::State { Lists "$PWD/lists"; Status "$PWD/status"; Extended_States "$PWD/extended"; };
Dir::Cache "$PWD";
Dir::Etc { SourceList "$PWD/sources.list"; SourceParts "$PWD/empty"; };
Dir::Etc { Preferences "$PWD/none"; PreferencesParts "$PWD/empty"; };
END
    apt-get -c apt.conf -qq --error-on=any update || die "cannot use the Debian mirror: set DEBIAN_MIRROR"
}

# serve_both_cpus FILE…: lets the packages that these indexes or control files describe meet the needs of x86-64 ones too, if
# they are for any CPU. Debian takes those for riscv64's alone, unless they say otherwise.
serve_both_cpus() {
    local file
    for file; do
        awk -v RS= -v ORS='\n\n' '/\nArchitecture: all\n/ && !/\nMulti-Arch:/ { $0 = $0 "\nMulti-Arch: foreign" } 1' "$file" >"$file.new"
        mv "$file.new" "$file"
    done
}

download_with_dependencies() {
    say "downloading from Debian $suite: $*"
    prepare_apt "$@"
    serve_both_cpus lists/*_Packages
    # Only a talkative apt names a dependency that cannot be met.
    LC_ALL=C apt-get -c apt.conf -qy --download-only install "$@" >log || {
        sed -n '/unmet dependencies/,$p' log
        die "Debian $suite cannot supply these packages. NAME is one for riscv64, and NAME:amd64 one for x86-64"
    }
    mv archives/*.deb result/
}

# packages NAME…: prints a folder that holds these packages and all that they depend on.
packages() {
    cached "packages-$(echo "$suite $*" | digest)" download_with_dependencies "$@"
}

download_alone() {
    say "downloading from Debian $suite: $*"
    prepare_apt "$@"
    apt-get -c apt.conf -qq download "$@" || die "Debian $suite cannot supply these packages"
    mv ./*.deb result/
}

# packages_alone NAME…: prints a folder that holds just these packages.
packages_alone() {
    cached "packages-$(echo "$suite alone $*" | digest)" download_alone "$@"
}

download_source() {
    say "downloading the source of $1 from Debian $suite"
    prepare_apt
    sed -i 'p; s/^deb /deb-src /' sources.list
    { apt-get -c apt.conf -qq update && apt-get -c apt.conf -qq source --download-only "$1"; } || die "Debian $suite cannot supply that source"
    mv ./*.orig.tar.* result/
}

# source_of NAME: prints a folder that holds the upstream archive of this source package.
source_of() {
    cached "source-$(echo "$suite $1" | digest)" download_source "$1"
}

# unpack TREE FOLDER…: unpacks the folders' packages, less their manuals and translations. No package's
# script runs, so nothing needs to be emulated.
unpack() {
    local tree=$1 package
    shift
    mkdir -p "$tree"
    find "$@" -name '*.deb' | sort | while read -r package; do
        dpkg-deb --fsys-tarfile "$package" | tar -xp -C "$tree" --keep-directory-symlink \
            --exclude=./usr/share/{doc,info,lintian,locale,man}
    done
}
