<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>gavel</groupId>
    <artifactId>gavel</artifactId>
    <version>0.8.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>web</artifactId>
  <description>The pages and the JavaScript client</description>

  <build>
    <resources>
      <resource>
        <directory>src</directory>
        <targetPath>gavel/web</targetPath>
      </resource>
    </resources>
  </build>
</project>
